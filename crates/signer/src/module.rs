//! A vendor's library, which a process initializes only once, and its sessions.

use std::{
    collections::BTreeMap,
    mem,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    session::{Session, UserType},
    slot::{Slot, TokenInfo},
    types::AuthPin,
};
use parking_lot::{Mutex, RwLock};
use pelham_config::read_private_file;
use pelham_crypto::{Digest, hash_value};

use crate::{TokenError, TokenUri};

/// The least time between two resets of a library.
const RESET_INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait of a reset for the calls in progress.
const RESET_TIMEOUT: Duration = Duration::from_millis(100);
/// The longest wait of an exit for the calls in progress and for `C_Finalize`.
const FINALIZE_TIMEOUT: Duration = Duration::from_secs(1);

static MODULES: Mutex<BTreeMap<PathBuf, Arc<Module>>> = Mutex::new(BTreeMap::new());

pub(crate) struct Module {
    context: Pkcs11,
    /// Each call holds a read lock, and a reset the write lock.
    state: RwLock<ModuleState>,
    /// Each login holds the lock, so a wrong PIN uses up one attempt, however many threads there are.
    /// The key is a token's serial number.
    login_results: Mutex<BTreeMap<String, LoginResults>>,
}

/// The history of the logins to one token.
#[derive(Default)]
struct LoginResults {
    /// The known result of each PIN, by its hash.
    results: BTreeMap<Digest, Result<(), TokenError>>,
    /// The PIN of the last successful login. It replaces a refused one until it fails itself.
    fallback_pin: Option<String>,
}

struct ModuleState {
    /// A reset invalidates all earlier sessions, whose handles may then be reused.
    reset_count: u64,
    reset_at: Instant,
    /// False if another part of the process has initialized the library.
    may_reset: bool,
}

/// A session that is logged in.
pub(crate) struct TokenSession {
    module: Arc<Module>,
    reset_count: u64,
    /// `None` only while it is dropped.
    session: Option<Session>,
}

impl Module {
    /// Loads and initializes the library of `uri` on the first call.
    pub fn get_shared(uri: &TokenUri) -> Result<Arc<Self>, TokenError> {
        let path = uri.get_module_path();
        let path = path.canonicalize().unwrap_or(path);
        let mut modules = MODULES.lock();
        if let Some(module) = modules.get(&path) {
            return Ok(module.clone());
        }
        let context = Pkcs11::new(&path)?;
        let may_reset = initialize_library(&context)?;
        let state = ModuleState { reset_count: 0, reset_at: Instant::now(), may_reset }.into();
        let module = Arc::new(Self { context, state, login_results: Mutex::default() });
        Ok(modules.entry(path).or_insert(module).clone())
    }

    /// Initializes the library again, because many find a token that has returned only then.
    pub fn reset_library(&self) {
        let is_due =
            |state: &ModuleState| state.may_reset && state.reset_at.elapsed() >= RESET_INTERVAL;
        if is_due(&self.state.read())
            && let Some(mut state) = self.state.try_write_for(RESET_TIMEOUT)
            && is_due(&state)
        {
            // After a failure the next session fails too, and causes another reset.
            _ = (self.context.clone().finalize(), initialize_library(&self.context));
            (state.reset_count, state.reset_at) = (state.reset_count + 1, Instant::now());
            tracing::debug!("reset the PKCS#11 library, which closes all sessions");
        }
    }

    /// Waits until a reset is due and makes it, to free the sessions of this process's other keys.
    pub fn reclaim_sessions(&self) {
        let elapsed = self.state.read().reset_at.elapsed();
        thread::sleep(RESET_INTERVAL.saturating_sub(elapsed));
        self.reset_library();
    }

    pub fn open_session(
        self: &Arc<Self>,
        uri: &TokenUri,
        is_writable: bool,
    ) -> Result<TokenSession, TokenError> {
        let state = self.state.read();
        let (slot, token) = self.find_token(uri)?;
        let session = match is_writable {
            true => self.context.open_rw_session_no_drop(slot)?,
            false => self.context.open_ro_session_no_drop(slot)?,
        };
        if let Err(error) = self.log_in(&session, uri, slot, &token) {
            _ = session.close();
            return Err(error);
        }
        Ok(TokenSession {
            module: self.clone(),
            reset_count: state.reset_count,
            session: Some(session),
        })
    }

    fn find_token(&self, uri: &TokenUri) -> Result<(Slot, TokenInfo), TokenError> {
        let slots = self.context.get_slots_with_token()?.into_iter();
        let mut tokens = slots
            .filter_map(|slot| Some((slot, self.context.get_token_info(slot).ok()?)))
            .filter(|(slot, token)| token.token_initialized() && uri.matches_token(*slot, token));
        match (tokens.next(), tokens.next()) {
            (Some(token), None) => Ok(token),
            (None, _) => Err(TokenError("no token matches".into())),
            _ => Err(TokenError("several tokens match; add token= or serial=".into())),
        }
    }

    fn log_in(
        &self,
        session: &Session,
        uri: &TokenUri,
        slot: Slot,
        token: &TokenInfo,
    ) -> Result<(), TokenError> {
        let build_error = |reason: &str| Err(TokenError(reason.into()));
        let pin = match uri.get_pin_path() {
            Some(path) => {
                let content = read_private_file(&path).map_err(|x| TokenError(x.to_string()))?;
                Some(content.trim_ascii_end().to_vec())
            }
            None => uri.get_value("pin-value"),
        };
        if pin.is_none() && !token.protected_authentication_path() {
            return if token.login_required() {
                build_error("add pin-source=FILE")
            } else {
                Ok(())
            };
        }
        let Ok(pin) = pin.map(String::from_utf8).transpose() else {
            return build_error("the PIN is not UTF-8");
        };
        let mut login_results = self.login_results.lock();
        // A service that restarts with a wrong PIN would otherwise lock the token.
        if self.context.get_token_info(slot)?.user_pin_final_try() {
            return build_error(
                "one more wrong PIN locks the token; log in with the vendor's tool",
            );
        }
        let log_in = |pin: Option<&str>| {
            let has_counted_failure =
                || self.context.get_token_info(slot).is_ok_and(|x| x.user_pin_count_low());
            let pin = pin.map(AuthPin::from);
            session
                .login(UserType::User, pin.as_ref())
                .map_err(|x| classify_error(x, has_counted_failure))
        };
        let results = login_results.entry(token.serial_number().into()).or_default();
        results.try_pin(pin.as_deref(), log_in)
    }
}

impl LoginResults {
    /// Calls `log_in` at most once: with `pin`, unless the token may have counted that as a wrong PIN, and else with
    /// the fallback. Some tokens refuse a PIN with any code, so only one that has worked is tried again after such a code.
    fn try_pin(
        &mut self,
        pin: Option<&str>,
        log_in: impl FnOnce(Option<&str>) -> Result<(), Error>,
    ) -> Result<(), TokenError> {
        let pin_hash = hash_value("pelham/refused-pin", &pin);
        let has_worked = match self.results.get(&pin_hash).cloned() {
            Some(Err(refusal)) => return self.try_fallback_pin(pin_hash, refusal, log_in),
            result => result.is_some(),
        };
        let result = match log_in(pin) {
            Ok(()) => Ok(()),
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => return Ok(()),
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
                Err(TokenError("the PIN is incorrect".into()))
            }
            Err(error) if has_worked || precedes_pin_check(&error) => return Err(error.into()),
            Err(error) => Err(TokenError(format!(
                "{}; the PIN may be incorrect, so this process does not try it again",
                TokenError::from(error).0
            ))),
        };
        if result.is_ok() || has_worked {
            self.fallback_pin = pin.filter(|_| result.is_ok()).map(String::from);
        }
        self.results.insert(pin_hash, result.clone());
        result
    }

    /// If the fallback fails, the token's PIN may have become that of `refused_hash`, which thus gets one more attempt.
    fn try_fallback_pin(
        &mut self,
        refused_hash: Digest,
        refusal: TokenError,
        log_in: impl FnOnce(Option<&str>) -> Result<(), Error>,
    ) -> Result<(), TokenError> {
        match log_in(Some(self.fallback_pin.as_ref().ok_or(refusal)?)) {
            Ok(()) => {
                tracing::warn!("the token has refused the PIN, and has accepted the previous one");
                Ok(())
            }
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            Err(error) => {
                if !precedes_pin_check(&error) {
                    self.fallback_pin = None;
                    self.results.remove(&refused_hash);
                }
                Err(error.into())
            }
        }
    }
}

/// Replaces a login's `error` by `CKR_PIN_INCORRECT` if its code or the token's counter shows a refused PIN.
fn classify_error(error: Error, has_counted_failure: impl FnOnce() -> bool) -> Error {
    use RvError::{PinIncorrect, PinInvalid, PinLenRange, UserAlreadyLoggedIn};
    match error {
        Error::Pkcs11(code, function)
            if matches!(code, PinInvalid | PinLenRange)
                || (code != UserAlreadyLoggedIn
                    && !precedes_pin_check(&error)
                    && has_counted_failure()) =>
        {
            Error::Pkcs11(PinIncorrect, function)
        }
        _ => error,
    }
}

/// Returns whether a login that fails with `error` has used up no attempt.
fn precedes_pin_check(error: &Error) -> bool {
    use RvError::{
        CryptokiNotInitialized, DeviceRemoved, FunctionCanceled, PinLocked, SessionClosed,
        SessionHandleInvalid, TokenNotPresent,
    };
    matches!(
        error,
        Error::Pkcs11(
            CryptokiNotInitialized
                | DeviceRemoved
                | FunctionCanceled
                | PinLocked
                | SessionClosed
                | SessionHandleInvalid
                | TokenNotPresent,
            _
        )
    )
}

/// Closes all sessions before the process exits, because a token may keep them until its own timeout.
/// It returns within a second, and each later call into a token blocks.
pub fn finalize_libraries() {
    if MODULES.try_lock().is_some_and(|modules| modules.is_empty()) {
        return;
    }
    let (sender, receiver) = mpsc::channel::<()>();
    _ = thread::Builder::new().name("pkcs11".into()).spawn(move || {
        for module in MODULES.lock().values() {
            let state = module.state.write();
            if state.may_reset {
                _ = module.context.clone().finalize();
            }
            mem::forget(state);
        }
        drop(sender);
    });
    _ = receiver.recv_timeout(FINALIZE_TIMEOUT);
}

impl TokenSession {
    /// Runs `call`, unless the library has been reset since the session was opened.
    pub fn run_call<T>(
        &self,
        call: impl FnOnce(&Session) -> Result<T, TokenError>,
    ) -> Result<T, TokenError> {
        let state = self.module.state.read();
        let session = self.session.as_ref().filter(|_| state.reset_count == self.reset_count);
        call(session.ok_or_else(|| TokenError("the library was reset".into()))?)
    }
}

impl Drop for TokenSession {
    fn drop(&mut self) {
        let state = self.module.state.read();
        if let Some(session) = self.session.take_if(|_| state.reset_count == self.reset_count) {
            _ = session.close();
        }
    }
}

/// Returns false if the library was already initialized.
fn initialize_library(context: &Pkcs11) -> Result<bool, Error> {
    match context.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(false),
        result => result.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use cryptoki::context::Function;

    use super::*;

    /// Logs in with `pin` 10 times. Returns whether the last login succeeded, and the number of wrong PINs.
    fn repeat_login(
        results: &mut LoginResults,
        [pin, token_pin]: [&str; 2],
        (code, has_counter): (RvError, bool),
    ) -> (bool, usize) {
        let (mut is_logged_in, mut failure_count) = (false, 0);
        for _ in 0..10 {
            let result = results.try_pin(Some(pin), |pin| {
                if pin == Some(token_pin) {
                    return Ok(());
                }
                failure_count += 1;
                Err(classify_error(Error::Pkcs11(code, Function::Login), || has_counter))
            });
            is_logged_in = result.is_ok();
        }
        (is_logged_in, failure_count)
    }

    #[test]
    fn pin_change_needs_no_restart_and_uses_few_attempts() {
        let token_first = [(["old", "new"], (false, 1)), (["new", "new"], (true, 0))];
        let file_first = [(["new", "old"], (true, 1)), (["new", "new"], (true, 1))];
        let wrong_file = [(["wrong", "old"], (true, 1)), (["wrong", "new"], (false, 2))];
        for (steps, refusal) in [
            (token_first, (RvError::PinIncorrect, false)),
            (token_first, (RvError::PinInvalid, false)),
            (token_first, (RvError::GeneralError, true)),
            (file_first, (RvError::PinIncorrect, false)),
            (file_first, (RvError::GeneralError, false)),
            (wrong_file, (RvError::GeneralError, false)),
        ] {
            let mut results = LoginResults::default();
            assert_eq!(repeat_login(&mut results, ["old", "old"], refusal), (true, 0));
            for (pins, expected) in steps {
                assert_eq!(
                    repeat_login(&mut results, pins, refusal),
                    expected,
                    "{pins:?} {refusal:?}"
                );
            }
        }
    }

    /// The token has no failure counter. See `journal/bug-pin-change.md`.
    #[test]
    #[should_panic(expected = "the changed PIN is tried again")]
    fn known_issue_changed_pin_is_retried_if_the_token_returns_a_general_error() {
        let mut results = LoginResults::default();
        results.try_pin(Some("old"), |_| Ok(())).unwrap();
        for attempt_count in 0..10 {
            _ = results.try_pin(Some("old"), |_| {
                assert!(attempt_count < 3, "the changed PIN is tried again");
                Err(Error::Pkcs11(RvError::GeneralError, Function::Login))
            });
        }
    }

    #[test]
    fn pin_is_tried_again_only_if_it_has_worked_or_was_not_checked() {
        use RvError::{
            DeviceError, DeviceRemoved, GeneralError, PinIncorrect, UserAlreadyLoggedIn,
        };
        for (codes, is_tried_again) in [
            (&[Some(GeneralError)][..], false),
            (&[Some(DeviceError)], false),
            (&[Some(UserAlreadyLoggedIn), Some(GeneralError)], false),
            (&[None, Some(PinIncorrect)], false),
            (&[Some(DeviceRemoved)], true),
            (&[None, Some(GeneralError), Some(DeviceError)], true),
        ] {
            let mut results = LoginResults::default();
            for code in codes {
                let error = code.map(|code| Error::Pkcs11(code, Function::Login));
                _ = results.try_pin(Some("old"), |_| error.map_or(Ok(()), Err));
            }
            assert_eq!(
                results.try_pin(Some("old"), |_| Ok(())).is_ok(),
                is_tried_again,
                "{codes:?}"
            );
            assert_eq!(results.try_pin(Some("new"), |_| Ok(())), Ok(()));
        }
    }
}
