# Scrapes the cluster of deployment.md. The alerts expect the job name `firn` for nodes, and one cluster.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: firn
    scrape_interval: 15s
    static_configs:
      - targets: [192.0.2.1:9400, 192.0.2.2:9400, 192.0.2.3:9400]  # meta
      - targets: [192.0.2.1:9401, 192.0.2.2:9401, 192.0.2.3:9401]  # data
      - targets: [192.0.2.1:9402, 192.0.2.2:9402]                  # archive
      - targets: [192.0.2.1:9403, 192.0.2.2:9403]                  # mover
  - job_name: firn-mounts
    scrape_interval: 60s
    static_configs:
      - targets: [192.0.2.4:9404]
