# The documents as a searchable site: `pip install -r release/site/requirements.txt`, and then `mkdocs serve`.
site_name: Tribunal
site_dir: target/site
use_directory_urls: false
theme: {name: readthedocs, highlightjs: false}
hooks: [release/site/hooks.py]
strict: true
validation: {omitted_files: warn, unrecognized_links: warn, absolute_links: warn, anchors: warn}
not_in_nav: |
  /journal/
  /*/README.md

nav:
  - Tribunal in five minutes: README.md
  - Where to start: docs/start.md
  - docs/glossary.md
  - docs/limits.md
  - Risk officer:
      - docs/promises.md
      - docs/top-layers.md
      - docs/policies.md
      - docs/reports.md
      - docs/explanations.md
      - docs/alerts.md
      - docs/threat-model.md
  - Data engineer:
      - docs/tables.md
      - docs/disclosure.md
      - docs/updates.md
  - Operator:
      - docs/installing.md
      - docs/tutorial.md
      - docs/etcd-and-s3.md
      - docs/two-sites.md
      - docs/nightly.md
      - docs/observability.md
      - docs/runbook.md
      - docs/recovery.md
      - docs/quotas.md
      - docs/performance.md
  - API developer:
      - docs/interfaces.md
      - docs/application-fields.md
      - docs/serving.md
      - docs/decision-log.md
  - Contributor:
      - ARCHITECTURE.md
      - journal/README.md
      - CHANGELOG.md
