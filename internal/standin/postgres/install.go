package postgres

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const oldestVersion, newestVersion = 15, 18

// findBin returns the directory that holds the server's programs: $TINE_POSTGRES_BIN
// if set, or else the newest supported installation. A version other than zero
// asks for that major version, which is the only one that can open its data.
func findBin(version int) (string, error) {
	if bin := os.Getenv("TINE_POSTGRES_BIN"); bin != "" {
		if !supported(majorVersion(bin)) {
			return "", fmt.Errorf("TINE_POSTGRES_BIN is %q, which holds no PostgreSQL %d to %d server; correct or unset it", bin, oldestVersion, newestVersion)
		}
		return filepath.Abs(bin)
	}
	best, bestVersion := "", 0
	for _, bin := range installations() {
		if v := majorVersion(bin); supported(v) && v > bestVersion && (version == 0 || v == version) {
			best, bestVersion = bin, v
		}
	}
	switch {
	case best != "":
		return best, nil
	case version != 0:
		return "", fmt.Errorf("the data directory needs PostgreSQL %d; install it, or set TINE_POSTGRES_BIN to its bin directory", version)
	default:
		return "", errors.New("no PostgreSQL 15 to 18 server found; install one, or set TINE_POSTGRES_BIN to its bin directory")
	}
}

func supported(version int) bool { return oldestVersion <= version && version <= newestVersion }

// installations lists the places to look: PATH, and Debian's and Red Hat's layouts.
func installations() []string {
	patterns := []string{"/usr/lib/postgresql/*/bin/initdb", "/usr/pgsql-*/bin/initdb"}
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		patterns = append(patterns, filepath.Join(dir, "initdb"))
	}
	var bins []string
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(pattern)
		for _, match := range matches {
			if initdb, err := filepath.EvalSymlinks(match); err == nil && filepath.IsAbs(initdb) {
				bins = append(bins, filepath.Dir(initdb))
			}
		}
	}
	return bins
}

// majorVersion returns zero if bin holds no server that the server's account can run.
func majorVersion(bin string) int {
	cmd := exec.Command(filepath.Join(bin, "postgres"), "--version")
	asServerAccount(cmd)
	out, _ := cmd.Output()
	var version int
	_, _ = fmt.Sscanf(strings.TrimPrefix(string(out), "postgres (PostgreSQL) "), "%d", &version)
	return version
}
