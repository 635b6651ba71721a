# Verdicts by count

Status: current.

## The problem

The check of c7c14bc3 was put together by hand. Four of its scripts were never committed, nobody could repeat it, and 109 promises were "held in part" on its author's reading. It left 52 unchecked, and had no run of 60 validators or of ten minutes.

## The options

| Option | For | Against |
|---|---|---|
| Add the jobs to `lab/pool` | One scheduler | The pool builds every test under the race detector first, shows nothing of a job that passes, and shares one range of ports. The check must read what passing jobs counted |
| Have each rig write a file of counts | No text to parse | A run on other machines, or one that ends at a fork, leaves only its output. Four rigs would change |
| **Read what the rigs print** | Any saved output can be judged, also later or from a cluster | A rig that changes its wording counts nothing. That shows as "not checked", and never as "held" |

`audit/check` does the last. Each job gets a network namespace, so no rig needs ports of its own.

## What was decided

- **No verdict of "in part".** Nothing counted can tell how much of a sentence a case covers. The README says that a case may cover one clause.
- **Tests are apart.** A promise that only a named test checks is not called held, since the product's authors wrote that test. The tests were matched to promises mostly by their names, which is the project's own reading.
- **A promise about a fault rests on others.** "A full disk loses nothing" has no rule of its own. Its cases are the bouts of that fault, and it is broken if that run broke a promise that it rests on. That can blame it for another bout's violation, and cannot hide one.
- **`--rounds`.** A storm that ran for a time could end before some of its schedules had come. Each now has one bout of each.
- **P92 had cases only when the book was reset,** so a run in which it held best counted none. Each kill of all is now a case, and so is a lost disk among liars (P93), which the new schedule `betrayal` always gives.

## Wrong guesses

- The probe `rollback` first required every validator to refuse a go-ahead while an observer had later blocks. Only those that it follows know of them. They then stay unheard, which the runbook's first step covers.
- The probe `formats` first changed only the digit of the version in the record of signatures. That is one flipped bit in one of two pages, which the record is built to survive.
