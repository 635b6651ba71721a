package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALossThatAReadFindsBringsTheNextSurveyForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		require.NoError(t, awaitNextSurvey(t.Context(), 0, func() bool { return time.Since(began) >= time.Hour }))
		require.Equal(t, time.Hour, time.Since(began))

		began = time.Now()
		require.NoError(t, awaitNextSurvey(t.Context(), 0, func() bool { return false }))
		require.Equal(t, surveyEvery, time.Since(began))
	})
}
