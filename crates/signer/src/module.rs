//! A vendor's library, which a process initializes only once, and its sessions.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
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

static MODULES: Mutex<BTreeMap<PathBuf, Arc<Module>>> = Mutex::new(BTreeMap::new());

pub(crate) struct Module {
    context: Pkcs11,
    /// Each call holds a read lock, and a reset the write lock.
    state: RwLock<ModuleState>,
    /// The hashes of each token's serial number with a PIN that it has refused. Each login holds
    /// the lock, so a wrong PIN uses up one attempt, however many threads there are.
    refused_pins: Mutex<BTreeSet<Digest>>,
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
        let module = Arc::new(Self { context, state, refused_pins: Mutex::default() });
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
        let mut refused_pins = self.refused_pins.lock();
        if !refused_pins.contains(&pin_hash) {
            match session.login(UserType::User, pin.map(AuthPin::from).as_ref()) {
                Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => return Ok(()),
                Err(Error::Pkcs11(RvError::PinIncorrect, _)) => _ = refused_pins.insert(pin_hash),
                Err(error) => return Err(error.into()),
            }
        }
        build_error("the PIN is incorrect")
    }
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
