# Bug 879: a parallel make installs the screen's packages twice at once

**Status: fixed.**

**Who found it.** The set-up of the tests of 4c3007b0. `make -j4 build contracts node-packages` ran two installs in `web/`, and left the marker of a finished one beside a broken folder.

**Cause.** `build` started a second make for the screen, so that it could first ask whether there is Node. Two makes do not know of each other's work. The TypeScript client was installed and built twice in the same way.

**Fix.** The Makefile asks for Node when it is read, and the screen is an ordinary prerequisite of `build`. The other recipes that start a make run after their prerequisites, or build nothing that is shared.

**Cost.** Each make starts Node once.

**Test.** `TestMakeInstallsAndBuildsEachNodePackageOnce` counts the steps of a dry run. Three ran twice without the fix.
