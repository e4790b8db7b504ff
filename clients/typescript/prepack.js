// Builds the package before npm packs it. A fresh checkout has no compiler, so that is installed first.
import { execSync } from "node:child_process";
import { existsSync } from "node:fs";

// Standard output belongs to `npm pack`, whose --dry-run the inner npm would inherit.
const options = { stdio: ["ignore", 2, 2] };
if (!existsSync("node_modules/typescript")) execSync("npm ci --include=dev --dry-run=false --no-audit", options);
execSync("npm run build", options);
