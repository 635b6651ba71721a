// Command audit is an outside opinion of Halyard: a client, a recorder and a checker
// written from the documents alone. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/halyard-exchange/halyard/audit/check"
	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/session"
)

func main() {
	plan := flag.String("plan", "", "a run's guests.txt, or what halyard-lab join prints without --as; if absent, only judge")
	zeroAfter := flag.Duration("zero-after", 0, "the same as halyard-lab join's")
	path := flag.String("record", "audit.zst", "the record to write and then judge")
	report := flag.String("lab-report", "", "the lab's report.json of the same run, to show that every lie of the schedule was told")
	flag.Parse()
	if *plan != "" {
		if err := trade(*plan, *zeroAfter, *path); err != nil {
			log.Fatal(err)
		}
	}
	if err := judge(*path, *report); err != nil {
		log.Fatal(err)
	}
}

func trade(planFile string, zeroAfter time.Duration, path string) error {
	text, err := os.ReadFile(planFile)
	if err != nil {
		return err
	}
	plan, err := record.ParsePlan(string(text))
	if err != nil {
		return err
	}
	if plan.StartsAt.IsZero() && zeroAfter <= 0 {
		return errors.New("give --zero-after, here and to halyard-lab join")
	}
	w, err := record.Create(path)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err = session.Run(ctx, session.Config{Plan: plan, ZeroAfter: zeroAfter, Record: w, Say: log.Printf})
	return errors.Join(err, w.Close())
}

// judge judges as much of a record as can be read, but passes only a whole one.
func judge(path, labReport string) error {
	entries, readErr := record.Read(path)
	verdict, err := check.Judge(entries)
	if err == nil && labReport != "" {
		err = addLies(verdict, labReport)
	}
	if err != nil {
		return errors.Join(readErr, err)
	}
	fmt.Print(verdict)
	return errors.Join(readErr, verdict.Err())
}

func addLies(verdict *check.Verdict, labReport string) error {
	text, err := os.ReadFile(labReport)
	if err != nil {
		return err
	}
	return verdict.AddLies(text)
}
