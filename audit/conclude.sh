# shellcheck shell=bash
# The ending of local.sh and rehearse.sh, which set bin and out:
#   conclude LAB_OUTPUT LAB_REPORT STATUS
# It prints the lab's verdict and then the audit's, and exits 0 only if the audit passes and STATUS is 0.
conclude() {
  cat "$1"
  "$bin/halyard-audit" --record "$out/audit.zst" --lab-report "$2"
  exit $(($? | $3))
}
