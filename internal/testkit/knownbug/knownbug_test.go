package knownbug

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

const childVariable = "KNOWNBUG_TEST_CHILD"

func TestOnlyAFailureWithTheSymptomIsExpected(t *testing.T) {
	symptom := regexp.MustCompile("has forked")
	for _, run := range []struct {
		output           string
		failed, expected bool
	}{
		{"the chain has forked\nFAIL\n", true, true},
		{"the port is in use\nFAIL\n", true, false},
		{"nothing has forked\nPASS\n", false, false},
	} {
		_, err := findSymptom(run.output, run.failed, symptom)
		if (err == nil) != run.expected {
			t.Errorf("a run that printed %q was judged: %v", run.output, err)
		}
	}
}

func TestASubtestRunsInAProcessOfItsOwn(t *testing.T) {
	t.Run("with a name (that needs quoting)", func(t *testing.T) {
		if os.Getenv(childVariable) != "" {
			t.Fatal("the planted failure")
		}
		t.Setenv(childVariable, "1")
		output, failed := runAlone(t)
		if !failed || !strings.Contains(output, "the planted failure") {
			t.Errorf("the other process did not run this subtest:\n%s", output)
		}
	})
}
