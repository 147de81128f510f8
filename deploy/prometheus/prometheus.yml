# Each member scrapes its own nodes, at the `metrics` address of each one's configuration.
# If that is on loopback, move it to an address that only the member's own network reaches.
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
        targets: [gateway-0.bank.example:9704, gateway-1.bank.example:9704]
      - labels: {role: coordinator}
        targets: [coordinator-0.bank.example:9703, coordinator-1.bank.example:9703]
      - labels: {role: trainer}
        targets: [trainer-0.bank.example:9701, trainer-1.bank.example:9701]
      # - labels: {role: worker}
      #   targets: [worker-0.bank.example:9707]
      - labels: {role: embedder}
        targets: [embedder-0.bank.example:9702, embedder-1.bank.example:9702]

  # The etcd servers under the ledger or a store, if any, each started with `--listen-metrics-urls http://HOST:2381`.
  # - job_name: tribunal-etcd
  #   static_configs:
  #     - targets: [etcd-0.bank.example:2381, etcd-1.bank.example:2381, etcd-2.bank.example:2381]
