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
  - docs/glossary.md
  - Decide whether to lend on it:
      - docs/promises.md
      - docs/threat-model.md
      - docs/limits.md
      - docs/top-layers.md
      - docs/policies.md
  - Answer for its decisions:
      - docs/loans.md
      - docs/reports.md
      - docs/explanations.md
      - docs/alerts.md
      - docs/decision-log.md
  - Supply a member's data:
      - docs/tables.md
      - docs/broken-data.md
      - docs/disclosure.md
      - docs/updates.md
      - docs/change-feeds.md
  - Call it from a loan system:
      - docs/interfaces.md
      - docs/application-fields.md
      - docs/products.md
      - docs/serving.md
  - Set it up:
      - docs/installing.md
      - docs/tutorial.md
      - docs/performance.md
      - docs/etcd-and-s3.md
      - docs/two-sites.md
      - docs/nightly.md
  - Keep it running:
      - docs/observability.md
      - docs/runbook.md
      - docs/recovery.md
      - docs/quotas.md
      - CHANGELOG.md
  - Change it:
      - ARCHITECTURE.md
      - journal/README.md
