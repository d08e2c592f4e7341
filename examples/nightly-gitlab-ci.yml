# A nightly campaign on clusters of your own, for GitLab CI. Copy it to .gitlab-ci.yml, add a pipeline
# schedule, and keep your plan beside it as ledgerwatch.toml, with the [store.commands] that apply
# faults to your cluster. The runners need Java 17. Set:
#   LEDGERWATCH_ARCHIVE       the address of your copy of the archive
#   ENDPOINTS_1, ENDPOINTS_2  a cluster for each part, such as ["db1:5432", "db2:5432", "db3:5432"]
#   LEDGERWATCH_STORE_USER, LEDGERWATCH_STORE_PASSWORD
workflow:
  rules:
    - if: $CI_PIPELINE_SOURCE == "schedule"

stages: [campaign, verdict]

default:
  before_script:
    - mkdir ledgerwatch
    - curl -fsSL "$LEDGERWATCH_ARCHIVE" | tar -xz --strip-components=1 -C ledgerwatch
    - export PATH="$PWD/ledgerwatch/bin:$PATH"

campaign:
  stage: campaign
  # Parts must not share a cluster: each would meet the other's faults.
  parallel: 2
  timeout: 9h
  variables:
    SEEDS: "200"
  script:
    # Fresh seeds each night.
    - first=$((CI_PIPELINE_IID * SEEDS))
    - ledgerwatch campaign ledgerwatch.toml --set "store.endpoints=$(printenv "ENDPOINTS_$CI_NODE_INDEX")"
      --seeds "$((first + 1))..$((first + SEEDS))" --part "$CI_NODE_INDEX/$CI_NODE_TOTAL"
      --time 8h --out "part-$CI_NODE_INDEX"
  # The next job judges the parts together.
  allow_failure:
    exit_codes: [1, 3, 4]
  artifacts:
    when: always
    expire_in: 1 day
    paths: [part-*/]
    exclude: [part-*/*/data/**/*, part-*/*/state/disks/**/*, part-*/*/state/backups/**/*]

verdict:
  stage: verdict
  when: always
  # The history of nights. Use a shared cache, or one runner for this job.
  cache:
    key: ledgerwatch-nights
    paths: [nights/]
    when: always
  script:
    # 1 is a violation, 3 inconclusive, and 4 a missed objective.
    - verdict=0 trend=0
    - ledgerwatch collect part-* --out night || verdict=$?
    - install -D -m 644 night/results.jsonl "nights/$(date -u +%Y-%m-%dT%H%M%S)/results.jsonl"
    - printf '%s\n' nights/* | head -n -30 | xargs -r rm -r
    # 4 if this night was worse than those before it.
    - ledgerwatch trend nights/* --out trend || trend=$?
    - exit $((verdict?verdict:trend))
  artifacts:
    when: always
    expire_in: 30 days
    paths: [night/, nights/, trend/]
    reports:
      junit: night/junit.xml
