# Scrape every orchestrator. With `local`, those that do not lead answer for themselves instead of
# redirecting, so each of the fabric's series comes from the leader alone.
#   jq -r .token run/cluster.json > examples/monitoring/token
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tasuki
    params:
      local: ["true"]
    authorization:
      credentials_file: token
    static_configs:
      - targets: ["127.0.0.1:7400"] # The addresses under `api` in cluster.json.
