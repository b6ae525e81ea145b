# A Prometheus for the cluster of docs/operating/deployment.md. The rules rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

# metrics.token holds what `tidewell token issue metrics --lifetime 90d` prints.
scrape_configs:
  - job_name: tidewell-controller
    scheme: https
    tls_config: {ca_file: /etc/tidewell/ca.crt}
    authorization: {credentials_file: /etc/tidewell/metrics.token}
    static_configs:
      - targets: ["control-1:7400", "control-2:7400", "control-3:7400"]

  - job_name: tidewell-server
    scheme: https
    tls_config: {ca_file: /etc/tidewell/ca.crt}
    authorization: {credentials_file: /etc/tidewell/metrics.token}
    static_configs:
      - targets: ["server-1:7402", "server-2:7402"]
