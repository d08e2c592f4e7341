# A nightly job for GitLab CI. Copy it to .gitlab-ci.yml, add a pipeline schedule, and set
# LEDGERWATCH_ARCHIVE to the address of your copy of the archive. The runner needs Java 17.
ledgerwatch:
  rules:
    - if: $CI_PIPELINE_SOURCE == "schedule"
  timeout: 9h
  script:
    - mkdir ledgerwatch
    - curl -fsSL "$LEDGERWATCH_ARCHIVE" | tar -xz --strip-components=1 -C ledgerwatch
    # A new seed each night. Any status but 0 turns the job red: 1 is a violation, 3 inconclusive.
    - ledgerwatch/bin/ledgerwatch run ledgerwatch/examples/night.toml
      --out night --set "seed=$CI_PIPELINE_IID"
  artifacts:
    when: always
    expire_in: 30 days
    paths:
      - night/report.html
      - night/report.json
      - night/evidence/
      - night/logs/
    reports:
      junit: night/junit.xml
