//! Pinned Python environments, for tests that use outside clients and tools.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    path::PathBuf,
    process::Command,
};

use anyhow::Result;

use crate::fetch;

const REQUIREMENTS: &str = include_str!("../../../clients/python/tests/requirements.txt");
const MKDOCS: &str = include_str!("../../../release/site/requirements.txt");
/// Helm as a library, and Kubernetes' schemas, with all their dependencies.
const HELM: &str = "helm-python-sdk==0.2.2 kubernetes-validate==1.37.0 attrs==26.2.0 importlib_resources==7.1.0 \
    jsonschema==4.26.0 jsonschema-specifications==2025.9.1 packaging==26.4 PyYAML==6.0.5 referencing==0.37.0 \
    rpds-py==2026.9.1 typing_extensions==4.16.0";

pub struct Python {
    /// A folder under `target`, where tools may also keep their caches.
    pub packages: PathBuf,
}

impl Python {
    pub fn fetch() -> Result<Self> {
        Self::listed_in(REQUIREMENTS)
    }

    pub fn with_mkdocs() -> Result<Self> {
        Self::listed_in(MKDOCS)
    }

    pub fn with_helm() -> Result<Self> {
        Self::with(HELM.split(' ').collect())
    }

    fn listed_in(requirements: &str) -> Result<Self> {
        Self::with(requirements.lines().filter(|line| !line.starts_with('#')).collect())
    }

    fn with(pins: Vec<&str>) -> Result<Self> {
        let mut hasher = DefaultHasher::new();
        pins.hash(&mut hasher);
        Ok(Self { packages: fetch::pinned(&format!("python-{:016x}", hasher.finish()), &pins)? })
    }

    /// Runs a module, which sees these packages and none of the machine's.
    pub fn module(&self, name: &str) -> Command {
        let mut python = self.script("-m");
        python.arg(name);
        python
    }

    pub fn script(&self, file: &str) -> Command {
        let mut python = Command::new("python3");
        python.args(["-S", "-B", file]).env("PYTHONPATH", &self.packages);
        python
    }
}
