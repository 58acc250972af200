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
    login_results: Mutex<LoginResults>,
}

/// The known result of each PIN, by the hash of a token's serial number with that PIN.
#[derive(Default)]
struct LoginResults(BTreeMap<Digest, Result<(), TokenError>>);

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
        if let Err(error) = self.log_in(&session, uri, &token) {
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
        let pin_hash = hash_value("pelham/refused-pin", &(token.serial_number(), &pin));
        let Ok(pin) = pin.map(String::from_utf8).transpose() else {
            return build_error("the PIN is not UTF-8");
        };
        // A service that restarts with a wrong PIN would otherwise lock the token.
        if token.user_pin_final_try() {
            return build_error(
                "one more wrong PIN locks the token; log in with the vendor's tool",
            );
        }
        let log_in = || session.login(UserType::User, pin.map(AuthPin::from).as_ref());
        self.login_results.lock().try_pin(pin_hash, log_in)
    }
}

impl LoginResults {
    /// Calls `log_in`, unless the token may have counted an earlier call with `pin_hash` as a wrong PIN.
    /// Some tokens refuse one with any code, so only a PIN that has worked is tried again after such a code.
    fn try_pin(
        &mut self,
        pin_hash: Digest,
        log_in: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), TokenError> {
        let has_worked = self.0.get(&pin_hash).cloned().transpose()?.is_some();
        let result = match log_in() {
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
        self.0.insert(pin_hash, result.clone());
        result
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

    #[test]
    #[should_panic(expected = "the changed PIN is tried again")]
    fn known_issue_changed_pin_is_retried_if_the_token_returns_a_general_error() {
        let mut results = LoginResults::default();
        results.try_pin(Digest::ZERO, || Ok(())).unwrap();
        for attempt_count in 0..10 {
            _ = results.try_pin(Digest::ZERO, || {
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
                _ = results.try_pin(Digest::ZERO, || error.map_or(Ok(()), Err));
            }
            assert_eq!(
                results.try_pin(Digest::ZERO, || Ok(())).is_ok(),
                is_tried_again,
                "{codes:?}"
            );
            assert_eq!(results.try_pin(Digest([1; 32]), || Ok(())), Ok(()));
        }
    }
}
