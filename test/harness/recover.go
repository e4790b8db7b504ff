package harness

import "regexp"

var lossAcceptancePattern = regexp.MustCompile(`--accept-loss-after (\S+=\d+)`)

// RecoverWithLoss runs `recover` on pattern, and once more with each --accept-loss-after that it names.
func (c *Cluster) RecoverWithLoss(pattern string) Result {
	arguments := []string{"recover", pattern}
	result := c.Run("", arguments...)
	matches := lossAcceptancePattern.FindAllStringSubmatch(result.Stderr, -1)
	if len(matches) == 0 {
		return result
	}
	for _, match := range matches {
		arguments = append(arguments, "--accept-loss-after", match[1])
	}
	return c.Run("", arguments...)
}
