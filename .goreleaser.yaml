# What "make release" builds. It publishes nothing.
version: 2
project_name: halyard

snapshot:
  version_template: "{{ .Env.VERSION }}"

builds:
  - main: ./cmd/halyard
    env: [CGO_ENABLED=0]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    flags: [-trimpath]
    ldflags:
      - -s -w -X github.com/halyard-exchange/halyard/internal/cli.release=v{{ .Version }}+{{ .Env.COMMIT }}

archives:
  - formats: [tar.gz]
    wrap_in_directory: true
    files:
      - LICENSE
      - README.md
      - CHANGELOG.md
      - deploy/*.*
      - docs
      - protocol/spec
      - contracts/out/Bridge.bin
      - { src: out/NOTICES, strip_parent: true }

nfpms:
  - formats: [deb]
    file_name_template: "{{ .ConventionalFileName }}"
    description: A validator, observer, signer, bridge and trading command for the Halyard exchange
    homepage: https://github.com/halyard-exchange/halyard
    maintainer: The Halyard project
    license: Apache-2.0
    section: net
    dependencies: [ca-certificates, passwd]
    scripts:
      postinstall: deploy/debian/postinst
    contents:
      - { src: deploy/*.service, dst: /usr/lib/systemd/system/ }
      - { src: deploy/*alerts.yml, dst: /usr/share/halyard/ }
      - { src: deploy/dashboard.json, dst: /usr/share/halyard/ }
      - { src: deploy/prometheus.yml, dst: /usr/share/halyard/ }
      - { src: deploy/alertmanager.yml, dst: /usr/share/halyard/ }
      - { src: contracts/out/Bridge.bin, dst: /usr/share/halyard/ }
      - { src: docs, dst: /usr/share/doc/halyard/docs, type: tree }
      - { src: protocol/spec, dst: /usr/share/doc/halyard/protocol/spec, type: tree }
      - { src: CHANGELOG.md, dst: /usr/share/doc/halyard/ }
      - { src: out/NOTICES, dst: /usr/share/doc/halyard/ }
      - { src: LICENSE, dst: /usr/share/doc/halyard/copyright }

checksum:
  name_template: SHA256SUMS
