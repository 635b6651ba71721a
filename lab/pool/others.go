package main

import "strings"

// This file lists the jobs that are not Go tests.

func lints() []job {
	return []job{script("lint go", "make lint-go"), script("lint node", "make lint-node")}
}

// simulations are short runs of the simulator and the adversary.
func simulations() (jobs []job) {
	for _, run := range []string{
		"sim -seeds 40 -twice",
		"sim -seeds 20 -twice -eip712",
		"adversary -seeds 14",
		"adversary -extra=halts -seeds 3",
		"adversary -extra=wiped -validators 4 -first 3 -seeds 4",
		"adversary -extra=fastclock -validators 4 -seeds 1",
		"adversary -extra=drift -validators 4 -seeds 5",
		"adversary -extra=drift -validators 7 -seeds 2",
		"adversary -extra=replay -validators 13 -seeds 1",
		"adversary -extra=onset -validators 13 -seeds 3",
		"adversary -extra=stretch -validators 13 -uneven -seeds 2",
		"adversary -extra=seats -seeds 2",
		"adversary -extra=decrees -seeds 2",
		"adversary -extra=forgotten -seeds 2",
		"adversary -extra=rollback -seeds 2",
		"adversary -extra=refusers -validators 4 -seeds 2",
		"adversary -extra=stores -validators 4 -seeds 4",
		"adversary -extra=abandoned -validators 7 -seeds 2",
		"adversary -extra=abstain -validators 7 -seeds 1",
		"adversary -extra=doubles -validators 4 -seeds 1",
		"adversary -extra=framing -validators 7 -seeds 2",
		"adversary -row=10 -spoil -seeds 7",
		"adversary -row=28 -first 7 -seeds 1",
		"adversary -extra=starved -validators 9 -seeds 4",
		"adversary -extra=siege -validators 7 -seeds 5",
		"adversary -extra=siege -validators 7 -first 20 -seeds 1",
		"adversary -extra=siege -validators 19 -seeds 1",
		"adversary -extra=oldreports -validators 4 -seeds 1",
		"adversary -extra=lostpolka -seeds 2",
		"adversary -extra=snapshots -validators 4 -seeds 1",
		"adversary -extra=busy -validators 10 -seeds 1",
		"adversary -extra=backlog -validators 4 -seeds 1",
		"adversary -extra=latevoter -validators 7 -seeds 2",
	} {
		jobs = append(jobs, job{name: run, command: strings.Fields("bin/halyard-" + run + " -jobs 4")})
	}
	return jobs
}

// programs are the tests in other languages, which drive real processes.
func programs() []job {
	jobs := []job{
		script("node client/typescript", "npm --prefix client/typescript test"),
		script("node compat", "npm --prefix compat test"),
		script("node web", "npm --prefix web test -- --workers=3"),
		script("bridge contracts", "npm --prefix contracts run test:contract"),
		script("bridge web", "npm --prefix web run test:bridge"),
		script("node audit", "node --test audit/check/verdicts.test.mjs"),
		script("storm", "node audit/storm/storm.mjs --schedule within --seed 1 --observers 1 --seconds 60"),
	}
	for i := range jobs {
		jobs[i].isTimed = true
	}
	return jobs
}
