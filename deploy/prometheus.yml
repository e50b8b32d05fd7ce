# An example scrape configuration.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: throng
    scrape_interval: 10s
    scheme: https
    authorization:
      credentials_file: /etc/throng/credentials/admin.token
    tls_config:
      ca_file: /etc/throng/credentials/ca.pem
    static_configs:
      - targets: [node1.throng.example:7401, node2.throng.example:7401, gateway1.throng.example:7401]
