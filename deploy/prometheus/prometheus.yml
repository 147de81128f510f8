# Each member scrapes its own nodes, at the `metrics` address of each one's configuration.
# Only the bank has gateways and coordinators: another member leaves those two out.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  # The rules rely on this name, and on the label `role`.
  - job_name: tribunal
    static_configs:
      - labels: {role: gateway}
        targets: [gateway-0.bank.example:9464, gateway-1.bank.example:9464]
      - labels: {role: coordinator}
        targets: [coordinator-0.bank.example:9464, coordinator-1.bank.example:9464]
      - labels: {role: trainer}
        targets: [trainer-0.bank.example:9464, trainer-1.bank.example:9464]
      - labels: {role: embedder}
        targets: [embedder-0.bank.example:9464, embedder-1.bank.example:9464]
