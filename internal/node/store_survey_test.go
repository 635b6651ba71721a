package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASurveyOfTheOldStoreDoesNotCountForAnAdoptedOne(t *testing.T) {
	n := new(node)
	n.survey.Store(storeWasDown)
	n.surveyOnce(func() bool {
		n.survey.Store(notSurveyed) // as watchStore does
		return false
	})
	require.Equal(t, notSurveyed, n.survey.Load())
	n.surveyOnce(func() bool { return true })
	require.Equal(t, surveyed, n.survey.Load())
}
