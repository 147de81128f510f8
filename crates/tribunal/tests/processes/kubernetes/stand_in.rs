//! Just enough of Kubernetes to run what the chart renders. A pod is a process with a folder and a loopback address
//! of its own. It finds only the files that its manifest mounts, and only the names that Services give.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Stdio,
};

use cluster::net::metrics_page;
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::support::*;

/// The paths in a configuration that belong to the pod, and not to this machine.
const POD_PATHS: [&str; 3] = ["/etc/tribunal", "/srv/tribunal", "/var/lib/tribunal"];

pub struct Kubernetes {
    folder: PathBuf,
    network: String,
    pods: Vec<Pod>,
    /// Each name that resolves, with its address.
    pub names: BTreeMap<String, String>,
    objects: Vec<(String, Value)>,
}

pub struct Pod {
    namespace: String,
    name: String,
    /// Its StatefulSet's specification.
    set: Value,
    address: String,
    root: PathBuf,
    process: Option<Child>,
}

pub fn list(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn string(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string"))
}

impl Kubernetes {
    pub fn new(folder: &Path) -> Self {
        let [a, b] = local::random().unwrap();
        let (folder, network) = (folder.into(), format!("127.{}.{b}", a | 128));
        Self { folder, network, pods: Vec::new(), names: BTreeMap::new(), objects: Vec::new() }
    }

    /// The folder that stands for a Secret, a ConfigMap or a claim. It is for the caller to fill.
    pub fn object(&self, namespace: &str, name: &str) -> PathBuf {
        let folder = self.folder.join(namespace).join("objects").join(name);
        fs::create_dir_all(&folder).unwrap();
        folder
    }

    pub fn apply(&mut self, namespace: &str, objects: Vec<Value>) {
        for set in objects.iter().filter(|it| it["kind"] == "StatefulSet") {
            for number in 0..set["spec"]["replicas"].as_u64().unwrap() {
                let name = format!("{}-{number}", string(&set["metadata"]["name"]));
                let root = self.folder.join(namespace).join("pods").join(&name);
                let address = format!("{}.{}", self.network, self.pods.len() + 1);
                let (namespace, set) = (namespace.into(), set["spec"].clone());
                self.pods.push(Pod { namespace, name, set, address, root, process: None });
            }
        }
        for service in objects.iter().filter(|it| it["kind"] == "Service") {
            let (name, spec) = (&service["metadata"]["name"], &service["spec"]);
            let domain = format!("{}.{namespace}.svc.cluster.local", string(name));
            for pod in self.pods.iter().filter(|it| it.namespace == namespace && it.fits(&spec["selector"])) {
                assert!(
                    list(&spec["ports"]).all(|it| it["port"] == *pod.port(&it["targetPort"])),
                    "{service}"
                );
                self.names.entry(domain.clone()).or_insert(pod.address.clone());
                if pod.set["serviceName"] == *name && spec["clusterIP"] == "None" {
                    self.names.insert(format!("{}.{domain}", pod.name), pod.address.clone());
                }
            }
        }
        self.objects.extend(objects.into_iter().map(|object| (namespace.into(), object)));
    }

    /// Starts the pods that are down, and waits for all their probes.
    pub async fn start(&mut self) {
        for at in 0..self.pods.len() {
            if self.pods[at].process.is_none() {
                self.mount(&self.pods[at]);
                self.pods[at].start();
            }
        }
        for pod in &mut self.pods {
            for probe in ["startupProbe", "livenessProbe", "readinessProbe"] {
                let get = pod.container()[probe]["httpGet"].clone();
                let url = format!("http://{}:{}/metrics", pod.address, pod.port(&get["port"]));
                eventually(&format!("{} passes its {probe}", pod.name), async || {
                    assert!(
                        pod.process.as_mut().unwrap().try_wait().unwrap().is_none(),
                        "{} exited",
                        pod.name
                    );
                    matches!(metrics_page(&url, string(&get["path"])).await, Ok(Some(_)))
                })
                .await;
            }
        }
    }

    /// Kills the pods with this in their names. Only their claims remain.
    pub async fn delete(&mut self, part: &str) {
        for pod in self.pods.iter_mut().filter(|pod| pod.name.contains(part)) {
            pod.process.take().unwrap().kill().await.unwrap();
            fs::remove_dir_all(&pod.root).unwrap();
        }
    }

    pub fn pod(&self, namespace: &str, name: &str) -> &Pod {
        self.pods.iter().find(|pod| pod.namespace == namespace && pod.name == name).unwrap()
    }

    fn mount(&self, pod: &Pod) {
        for mount in list(&pod.container()["volumeMounts"]) {
            let path = pod.root.join(&string(&mount["mountPath"])[1..]);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            let volume = list(&pod.set["template"]["spec"]["volumes"]).find(|it| it["name"] == mount["name"]);
            let Some(volume) = volume else {
                let claims = &pod.set["volumeClaimTemplates"];
                assert!(list(claims).any(|claim| claim["metadata"]["name"] == mount["name"]), "{mount}");
                let claim = format!("{}-{}", string(&mount["name"]), pod.name);
                symlink(self.object(&pod.namespace, &claim), path).unwrap();
                continue;
            };
            if let Some(claim) = volume["persistentVolumeClaim"]["claimName"].as_str() {
                symlink(self.object(&pod.namespace, claim), path).unwrap();
                continue;
            }
            fs::create_dir(&path).unwrap();
            let items = &volume["secret"]["items"];
            for (key, text) in self.files(pod, volume) {
                if items.is_null() || list(items).any(|item| item["key"] == key && item["path"] == key) {
                    fs::write(path.join(key), text).unwrap();
                }
            }
        }
    }

    fn files(&self, pod: &Pod, volume: &Value) -> Vec<(String, String)> {
        let map = &volume["configMap"]["name"];
        let Some(name) = map.as_str().or(volume["secret"]["secretName"].as_str()) else { return Vec::new() };
        let rendered = self.objects.iter().find(|(namespace, it)| {
            *namespace == pod.namespace && it["kind"] == "ConfigMap" && it["metadata"]["name"] == *map
        });
        if let Some((_, map)) = rendered {
            let resolved = |text: &str| {
                let names = self.names.iter().flat_map(|it| ['"', '/'].map(|before| (before, it)));
                names.fold(pod.localise(text), |text, (before, (name, address))| {
                    text.replace(&format!("{before}{name}:"), &format!("{before}{address}:"))
                })
            };
            let files = map["data"].as_object().unwrap().iter();
            return files.map(|(key, text)| (key.clone(), resolved(string(text)))).collect();
        }
        let files: Vec<_> = fs::read_dir(self.object(&pod.namespace, name)).unwrap().flatten().collect();
        assert!(!files.is_empty(), "{} mounts {name}, which nobody has made", pod.name);
        let read = |file: fs::DirEntry| {
            (file.file_name().into_string().unwrap(), fs::read_to_string(file.path()).unwrap())
        };
        files.into_iter().map(read).collect()
    }
}

impl Pod {
    /// As `kubectl exec` would.
    pub fn exec(&self, arguments: &str) -> impl Future<Output = std::process::Output> + use<> {
        tribunal(&self.localise(arguments).split(' ').collect::<Vec<_>>())
    }

    pub fn has(&self, path: &str) -> bool {
        self.root.join(&path[1..]).exists()
    }

    fn start(&mut self) {
        let variable = list(&self.container()["env"])
            .find(|it| it["valueFrom"]["fieldRef"]["fieldPath"] == "metadata.name")
            .map(|it| format!("$({})", string(&it["name"])));
        let expanded = |word| self.localise(string(word)).replace(variable.as_ref().unwrap(), &self.name);
        let mut node = Command::new(PROGRAM);
        node.args(list(&self.container()["args"]).map(expanded)).arg("--tethered").stdin(Stdio::piped());
        self.process = Some(node.env("RUST_LOG", "error").kill_on_drop(true).spawn().unwrap());
    }

    fn localise(&self, text: &str) -> String {
        let within = |text: String, path| text.replace(path, &format!("{}{path}", self.root.display()));
        POD_PATHS.into_iter().fold(text.replace("\"0.0.0.0:", &format!("\"{}:", self.address)), within)
    }

    fn container(&self) -> &Value {
        &self.set["template"]["spec"]["containers"][0]
    }

    fn port(&self, name: &Value) -> &Value {
        &list(&self.container()["ports"]).find(|port| port["name"] == *name).unwrap()["containerPort"]
    }

    fn fits(&self, selector: &Value) -> bool {
        selector.as_object().unwrap().iter().all(|(label, value)| match label.as_str() {
            "statefulset.kubernetes.io/pod-name" => *value == self.name,
            _ => *value == self.set["template"]["metadata"]["labels"][label],
        })
    }
}
