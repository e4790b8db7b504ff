package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// testFlags apply to the process of one top-level test, so -test.parallel limits its subtests.
var testFlags = []string{"-test.paniconexit0", "-test.timeout=15m", "-test.parallel=4"}

var testNamePattern = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// goPackage has fields of `go list -json`.
type goPackage struct {
	ImportPath, Dir           string
	Module                    struct{ Path string }
	TestGoFiles, XTestGoFiles []string
	TestImports, XTestImports []string
}

func (p goPackage) getRelativePath() string {
	return strings.TrimPrefix(p.ImportPath, p.Module.Path+"/")
}

func (p goPackage) usesHarness() bool {
	return slices.Contains(slices.Concat(p.TestImports, p.XTestImports), p.Module.Path+"/test/harness")
}

// planner creates the jobs. Each stage is a successor of the one before it: build chainlog, compile all tests,
// link a package's tests, list them, run one.
type planner struct {
	options
	buildDirectory string
}

func (p planner) listInitialJobs(ctx context.Context) ([]job, error) {
	packages, err := p.listTestedPackages(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the packages %q: %w", p.packagePatterns, err)
	}
	jobs := []job{p.newCompileJob(packages)}
	if slices.ContainsFunc(packages, goPackage.usesHarness) {
		jobs = []job{p.newExecutableJob(packages[0].Module.Path, jobs)}
	}
	for _, command := range p.commands {
		jobs = append(jobs, job{name: command, kind: kindCommand, argv: []string{"sh", "-c", command}})
	}
	return jobs, nil
}

func (p planner) listTestedPackages(ctx context.Context) ([]goPackage, error) {
	argv := p.getGoCommand("list", append([]string{"-json"}, p.packagePatterns...)...)
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	var packages []goPackage
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		var listed goPackage
		if err = decoder.Decode(&listed); len(listed.TestGoFiles)+len(listed.XTestGoFiles) > 0 {
			packages = append(packages, listed)
		}
	}
	return packages, err
}

func (p planner) getGoCommand(subcommand string, arguments ...string) []string {
	return append([]string{"go", subcommand, "-buildvcs=false", fmt.Sprintf("-race=%t", p.usesRaceDetector)}, arguments...)
}

func (p planner) newExecutableJob(modulePath string, successors []job) job {
	return job{
		name:           "build chainlog",
		argv:           p.getGoCommand("build", "-o", p.buildDirectory, modulePath+"/cmd/chainlog"),
		listSuccessors: func(string) []job { return successors },
	}
}

// newCompileJob fills the build cache, since concurrent link jobs would each compile their common dependencies.
// With -e, a package that does not compile fails only the successors that need it.
func (p planner) newCompileJob(packages []goPackage) job {
	successors := []job{{name: "compile the packages without tests", argv: p.getGoCommand("list", append([]string{"-export"}, p.packagePatterns...)...)}}
	for _, tested := range packages {
		successors = append(successors, p.newLinkJob(tested))
	}
	return job{
		name:           "compile the tests",
		argv:           p.getGoCommand("list", append([]string{"-e", "-export", "-test"}, p.packagePatterns...)...),
		listSuccessors: func(string) []job { return successors },
	}
}

func (p planner) newLinkJob(tested goPackage) job {
	executable := filepath.Join(p.buildDirectory, "tests", tested.getRelativePath()+".test")
	listJob := job{
		name: "list " + tested.getRelativePath(), argv: []string{executable, "-test.list=."}, directory: tested.Dir,
		listSuccessors: func(output string) []job {
			return p.listTestJobs(tested, executable, testNamePattern.FindAllString(output, -1))
		},
		environment: p.getTestEnvironment(),
	}
	return job{
		name:           "link " + tested.getRelativePath(),
		argv:           p.getGoCommand("test", "-c", "-vet=off", "-ldflags=-s -w", "-o", executable, tested.ImportPath),
		listSuccessors: func(string) []job { return []job{listJob} },
	}
}

func (p planner) getTestEnvironment() []string {
	return []string{testutil.BuildDirectoryVariable + "=" + p.buildDirectory, "GORACE=" + testutil.RaceDetectorOptions}
}

func (p planner) listTestJobs(tested goPackage, executable string, testNames []string) []job {
	kind := kindUnitTest
	if tested.usesHarness() {
		kind = kindClusterTest
	}
	var jobs []job
	for _, name := range testNames {
		if (p.runPattern == nil || p.runPattern.MatchString(name)) && (p.skipPattern == nil || !p.skipPattern.MatchString(name)) {
			jobs = append(jobs, job{
				name: tested.getRelativePath() + " " + name, kind: kind, directory: tested.Dir, environment: p.getTestEnvironment(),
				argv: append([]string{executable, "-test.run=^" + name + "$"}, testFlags...),
			})
		}
	}
	return jobs
}
