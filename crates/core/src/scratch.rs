//! Switches and a log for trials.
pub fn on(name: &str) -> bool {
    static IT: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    IT.get_or_init(|| std::env::var("STILLFRAME_TRIAL").unwrap_or_default())
        .split('+')
        .any(|it| it == name)
}
pub fn log(text: std::fmt::Arguments) {
    if on("log") {
        let at = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() % 10_000_000;
        eprint!("{}", format!("T {at} {text}\n"));
    }
}
