// Package knownbug marks the test of an open bug as expected to fail.
//
// Such a test is not skipped. It runs in a process of its own, and must fail in the way that the bug makes it fail.
// When a change fixes the bug, the mark itself fails, and must be removed together with the bug's line among the README's known issues.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// showVariable makes marked tests run as ordinary ones, so that they show their bugs.
// It is unset by default, since they then fail. Set it while fixing one. There is no gain to measure;
// journal/README.md lists the bugs.
const showVariable = "HALYARD_SHOW_BUGS"

// Open marks a test or subtest as that of the open bug with this number. Symptom is a regular expression that the
// output of the failing test must match. It is used at the start of the test, after any call of t.Parallel:
//
//	if knownbug.Open(t, 35, "nothing has traded for") {
//		return
//	}
//
// Open runs the test in another process, judges how it ended, and reports true. In that process it reports false.
func Open(t *testing.T, bug int, symptom string) bool {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		return false
	}
	output, failed := runAlone(t)
	line, err := findSymptom(output, failed, regexp.MustCompile(symptom))
	if err != nil {
		t.Fatalf("bug %d is marked as open, but %v:\n%s", bug, err, output)
	}
	t.Logf("expected failure, bug %d: %s", bug, line)
	return true
}

// runAlone runs t, and no other test, in another process.
func runAlone(t *testing.T) (output string, failed bool) {
	var levels []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(name)+"$")
	}
	arguments := []string{"-test.v", "-test.run", strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok {
		arguments = append(arguments, "-test.timeout", time.Until(deadline).String())
	}
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), showVariable+"=1")
	printed, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatalf("starting the test's own process: %v", err)
	}
	return string(printed), err != nil
}

// findSymptom returns the line of a test's output that shows its bug.
func findSymptom(output string, failed bool, symptom *regexp.Regexp) (string, error) {
	if !failed {
		return "", fmt.Errorf("its test passes. If it is fixed, remove the mark")
	}
	for line := range strings.Lines(output) {
		if symptom.MatchString(line) {
			return strings.TrimSpace(line), nil
		}
	}
	return "", fmt.Errorf("its test failed without saying %q", symptom)
}
