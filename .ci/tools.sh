# shellcheck shell=bash
# Steps that install missing tools. Only Debian packages are installed outside the checkout.
# A step passes without an optional tool, and the checks that need the tool report a skip.

tool_directory=${output_directory:?}/tools
PATH=$PATH:$tool_directory/usr/bin:$tool_directory/cargo-nextest/bin:$tool_directory/cargo-deny/bin

has_command() { command -v "$1" >/dev/null; }

# Installs the Debian package of each missing command, given as COMMAND:PACKAGE.
install_debian_packages() {
    local tool packages=() elevate=()
    for tool in "$@"; do
        has_command "${tool%:*}" || packages+=("${tool#*:}")
    done
    ((${#packages[@]})) || return 0
    ((EUID == 0)) || elevate=(sudo --non-interactive)
    "${elevate[@]}" apt-get update -qq &&
        "${elevate[@]}" env DEBIAN_FRONTEND=noninteractive \
            apt-get install -qq -y --no-install-recommends "${packages[@]}"
}

# Unpacks the package, because installing it would start a Prometheus server.
install_promtool() {
    has_command promtool ||
        (mkdir -p "$tool_directory" && cd "$tool_directory" && apt-get download -qq prometheus &&
            dpkg-deb --extract prometheus_*.deb . && rm prometheus_*.deb)
}

# Installs the program NAME from conda-forge, or else compiles its VERSION from crates.io.
install_cargo_tool() {
    local name=$1 version=$2
    has_command "$name" ||
        { has_command micromamba && micromamba create --yes --quiet --prefix "$tool_directory/$name" -c conda-forge "$name"; } ||
        env -u CARGO_TARGET_DIR cargo install --locked --root "$tool_directory/$name" "$name@$version"
}

install_system_tools() {
    install_debian_packages curl:curl shellcheck:shellcheck faketime:faketime jq:jq \
        chromium:chromium chromedriver:chromium-driver strace:strace softhsm2-util:softhsm2 ||
        add_note "cannot install the missing Debian packages"
    install_promtool || add_note "cannot download promtool"
}

install_nextest() { install_cargo_tool cargo-nextest 0.9.143; }

install_cargo_deny() { install_cargo_tool cargo-deny 0.19.0; }

install_python_tools() {
    if python3 -m venv .venv && .venv/bin/pip install --quiet --disable-pip-version-check \
        --requirement examples/python/requirements.txt mypy==2.5.0 ruff==0.17.8; then
        touch "${log_directory:?}/has-python-tools"
    else
        add_note "skipped Python lints, examples and promises: cannot create a virtual environment with their packages"
    fi
}

has_python_tools() { [[ -e $log_directory/has-python-tools ]]; }
